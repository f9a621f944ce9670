// A scene is a list of shapes in pixels. The screen and every exported file are drawn from the same scene.

export const TEXT_COLOR = "currentColor";
const FONT_FAMILY = "Helvetica, Arial, sans-serif";
const PNG_SCALE = 3;
const measuringContext = document.createElement("canvas").getContext("2d");

export function measureText(text, size = 12) {
  measuringContext.font = `${size}px ${FONT_FAMILY}`;
  return measuringContext.measureText(text).width;
}

/** `y` is the baseline. `anchor` is "start", "middle" or "end", and `angle` is clockwise in degrees. */
export function createText(text, x, y, { size = 12, anchor = "start", angle = 0, color = TEXT_COLOR } = {}) {
  return { type: "text", text, x, y, size, anchor, angle, color, width: measureText(text, size) };
}

/** `lines` has lists of [x, y]. `style` may have `fill`, `stroke`, `width`, `opacity`, `dash` and a `clip` box. */
export function createPath(lines, style) {
  return { type: "path", lines, fill: "none", stroke: "none", width: 1, opacity: 1, dash: 0, clip: null, ...style };
}

export function listCorners({ left, top, right, bottom }) {
  return [
    [left, top],
    [right, top],
    [right, bottom],
    [left, bottom],
    [left, top],
  ];
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function getBoxAttributes({ left, top, right, bottom }) {
  return { x: left, y: top, width: right - left, height: bottom - top };
}

function renderShape(shape) {
  if (shape.type === "text") {
    const transform = `translate(${shape.x} ${shape.y}) rotate(${shape.angle})`;
    const attributes = { transform, "font-size": shape.size, "text-anchor": shape.anchor, fill: shape.color };
    return createSvgElement("text", attributes, shape.text);
  }
  if (shape.type === "image") {
    const href = `data:image/png;base64,${shape.png}`;
    return createSvgElement("image", { href, preserveAspectRatio: "none", ...getBoxAttributes(shape.box) });
  }
  const { lines, fill, stroke, width, opacity, dash, clip } = shape;
  const d = lines.map((line) => `M${line.map(([x, y]) => `${x.toFixed(2)} ${y.toFixed(2)}`).join("L")}`).join("");
  const path = createSvgElement("path", { d, fill, stroke, opacity, "stroke-width": width, "stroke-dasharray": dash });
  if (!clip) return path;
  const box = getBoxAttributes(clip);
  return createSvgElement("svg", { ...box, viewBox: Object.values(box).join(" ") }, path);
}

export function renderScene({ width, height, shapes }) {
  const attributes = { width, height, viewBox: `0 0 ${width} ${height}`, "font-family": FONT_FAMILY };
  return createSvgElement("svg", attributes, ...shapes.map(renderShape));
}

/** Return `scene` with the text colour and the background of `element`, so that it no longer depends on the page. */
export function resolveColors(scene, element) {
  const [color, fill] = ["color", "backgroundColor"].map((name) => {
    measuringContext.fillStyle = getComputedStyle(element)[name]; // The canvas converts it to #rrggbb.
    return measuringContext.fillStyle;
  });
  const background = createPath([listCorners({ left: 0, top: 0, right: scene.width, bottom: scene.height })], { fill });
  const resolveEntry = ([key, value]) => [key, key !== "text" && value === TEXT_COLOR ? color : value];
  const shapes = scene.shapes.map((shape) => Object.fromEntries(Object.entries(shape).map(resolveEntry)));
  return { width: scene.width, height: scene.height, shapes: [background, ...shapes] };
}

export function encodeSvg(scene) {
  return new XMLSerializer().serializeToString(renderScene(scene));
}

export async function encodePng(scene) {
  const image = Object.assign(new Image(), { src: `data:image/svg+xml,${encodeURIComponent(encodeSvg(scene))}` });
  await image.decode();
  const canvas = new OffscreenCanvas(PNG_SCALE * scene.width, PNG_SCALE * scene.height);
  canvas.getContext("2d").drawImage(image, 0, 0, canvas.width, canvas.height);
  return canvas.convertToBlob();
}
