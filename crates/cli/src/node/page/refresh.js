// Keeps the page current. Loading it anew would take the keyboard's focus away, so only what has changed is replaced.

function update(shown, fresh) {
  const [parts, freshParts] = [[...shown.childNodes], [...fresh.childNodes]];
  if (parts.length === freshParts.length && shown.cloneNode().isEqualNode(fresh.cloneNode())) {
    parts.forEach((part, index) => update(part, freshParts[index]));
  } else {
    shown.replaceWith(fresh);
  }
}

async function refresh() {
  try {
    const answer = await fetch("./", { signal: AbortSignal.timeout(30000) });
    const page = new DOMParser().parseFromString(await answer.text(), "text/html");
    update(document.querySelector("main"), page.querySelector("main"));
    setTimeout(refresh, 3000);
  } catch {
    // The node has stopped, and its last words must not stay.
    location.reload();
  }
}

setTimeout(refresh, 3000);
