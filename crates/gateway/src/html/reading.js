const stage = document.getElementById("stage"), image = stage?.firstElementChild, copy = document.getElementById("copy");
let scale = 1, middle = [.5, .5];
const isLoaded = () => image.complete && image.clientWidth > 0;
// The stylesheet fits the image to the stage. This makes it `scale` times as wide, around `middle`.
function draw() {
  stage.classList.remove("zoomed");
  stage.style.height = image.style.width = "";
  const fit = image.clientWidth;
  scale = Math.min(scale, Math.max(8, 4 * image.naturalWidth / fit));
  if (scale === 1) return;
  stage.style.height = stage.offsetHeight + "px";
  stage.classList.add("zoomed");
  image.style.width = fit * scale + "px";
  stage.scrollTo(middle[0] * stage.scrollWidth - stage.clientWidth / 2, middle[1] * stage.scrollHeight - stage.clientHeight / 2);
  stage.focus({ preventScroll: true });
}
function findMiddle() {
  if (isLoaded()) middle = [(stage.scrollLeft + stage.clientWidth / 2) / stage.scrollWidth, (stage.scrollTop + stage.clientHeight / 2) / stage.scrollHeight];
}
function zoom(key) {
  findMiddle();
  scale = key === "0" ? 1 : key === "-" ? scale / 1.5 : scale * 1.5;
  if (scale < 1.01) scale = 1;
  if (isLoaded()) draw();
}
if (stage) {
  document.getElementById("zoom").hidden = false;
  for (const button of document.querySelectorAll("#zoom button")) button.onclick = () => zoom(button.dataset.key);
  image.draggable = false;
  stage.onpointermove = (event) => {
    if (event.pointerType === "mouse" && event.buttons === 1) stage.scrollBy(-event.movementX, -event.movementY);
  };
  // A turn of the page takes the zoom along, where the browser lets a site store anything.
  for (const turn of document.querySelectorAll("a[rel=prev], a[rel=next]")) turn.onclick = () => {
    findMiddle();
    sessionStorage.setItem("zoom", JSON.stringify([scale, middle]));
  };
  try {
    [scale, middle] = JSON.parse(sessionStorage.getItem("zoom")) ?? [scale, middle];
    sessionStorage.removeItem("zoom");
  } catch {}
  image.onload = draw;
  if (isLoaded()) draw();
}
const unplayed = document.getElementById("unplayed"), player = unplayed?.nextElementSibling;
if (player) {
  const judge = () => unplayed.hidden = !(player.error || player.readyState > 0 && player.videoWidth === 0);
  player.onerror = player.onloadedmetadata = player.onresize = judge;
  judge();
}
const transcript = document.getElementById("transcript"), mark = transcript?.querySelector("mark");
if (mark) transcript.scrollTop = mark.offsetTop - transcript.clientHeight / 3;
if (copy) {
  copy.hidden = false;
  // The newer way needs HTTPS.
  copy.onclick = () => {
    getSelection().selectAllChildren(document.getElementById("citation"));
    if (document.execCommand("copy")) copy.value = "Copied";
  };
}
addEventListener("keydown", (event) => {
  if (event.altKey || event.ctrlKey || event.metaKey || event.target.closest("form, audio, video")) return;
  if (stage && ["+", "=", "-", "0"].includes(event.key)) zoom(event.key);
  // The arrows move an image that is zoomed, while it has the focus.
  const rel = { ArrowLeft: "prev", ArrowRight: "next" }[event.key];
  if (rel && (scale === 1 || event.target !== stage) && !event.shiftKey) document.querySelector(`a[rel=${rel}]`)?.click();
});
