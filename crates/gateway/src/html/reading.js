const stage = document.getElementById("stage"), image = stage?.firstElementChild;
let scale = 1;
// The stylesheet fits the image to the stage, times this scale. What is in the middle stays there.
function zoom(key) {
  const most = Math.max(8, 4 * scale * image.naturalWidth / image.clientWidth);
  const next = key === "0" ? 1 : Math.min(most, Math.max(1, key === "-" ? scale / 1.5 : scale * 1.5));
  const x = (stage.scrollLeft + stage.clientWidth / 2) / stage.scrollWidth;
  const y = (stage.scrollTop + stage.clientHeight / 2) / stage.scrollHeight;
  if (scale === 1) {
    stage.style.height = stage.offsetHeight + "px";
    image.dataset.fit = image.clientWidth;
  }
  scale = next < 1.01 ? 1 : next;
  stage.classList.toggle("zoomed", scale > 1);
  image.style.width = scale > 1 ? image.dataset.fit * scale + "px" : "";
  if (scale === 1) stage.style.height = "";
  stage.scrollTo(x * stage.scrollWidth - stage.clientWidth / 2, y * stage.scrollHeight - stage.clientHeight / 2);
}
if (stage) {
  document.getElementById("zoom").hidden = false;
  for (const button of document.querySelectorAll("#zoom button")) button.onclick = () => zoom(button.dataset.key);
  image.draggable = false;
  stage.onpointermove = (event) => {
    if (event.pointerType === "mouse" && event.buttons === 1) stage.scrollBy(-event.movementX, -event.movementY);
  };
}
addEventListener("keydown", (event) => {
  if (event.altKey || event.ctrlKey || event.metaKey || event.target.closest("input, audio, video")) return;
  if (stage && ["+", "=", "-", "0"].includes(event.key)) {
    zoom(event.key);
    stage.focus({ preventScroll: true });
  }
  // The arrows move an image that is zoomed.
  const rel = { ArrowLeft: "prev", ArrowRight: "next" }[event.key];
  if (rel && scale === 1 && !event.shiftKey) document.querySelector(`a[rel=${rel}]`)?.click();
});
