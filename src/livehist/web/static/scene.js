// A scene is a list of shapes in pixels. The screen and every exported file are drawn from the same scene.

export const TEXT_COLOR = "currentColor";
const FONT_FAMILY = "Helvetica, Arial, sans-serif";
const PNG_SCALE = 3;
const TEXT_IMAGE_SCALE = 6;
// The font of a PDF file has Latin, Greek and Cyrillic letters, punctuation, indices, arrows and mathematical operators.
const OUTSIDE_PDF_FONT_PATTERN = /[^\0-\u02e9\u0300-\u034f\u0370-\u04ff\u1e00-\u1efb\u2000-\u209c\u2100-\u22ff]/u;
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

function rasterizeText({ text, x, y, size, anchor, angle, color, width }) {
  const start = { start: 0, middle: -width / 2, end: -width }[anchor];
  const transform = new DOMMatrix().translate(x, y).rotate(angle);
  const corners = listCorners({ left: start - 1, right: start + width + 1, top: -1.2 * size, bottom: 0.4 * size });
  const points = corners.map(([x, y]) => transform.transformPoint({ x, y }));
  const { left, top, right, bottom } = new DOMQuad(...points).getBounds();
  const canvas = document.createElement("canvas");
  [canvas.width, canvas.height] = [right - left, bottom - top].map((length) => Math.round(TEXT_IMAGE_SCALE * length));
  const context = Object.assign(canvas.getContext("2d"), { font: `${size}px ${FONT_FAMILY}`, fillStyle: color });
  context.setTransform(new DOMMatrix().scale(TEXT_IMAGE_SCALE).translate(-left, -top).multiply(transform));
  context.fillText(text, start, 0);
  return { type: "image", box: { left, top, right, bottom }, png: canvas.toDataURL().split(",")[1] };
}

/** Return `scene`, whose colours are resolved, with an image in place of each text that a PDF file cannot show. */
export function rasterizeUnsupportedTexts(scene) {
  const isUnsupported = (shape) => shape.type === "text" && OUTSIDE_PDF_FONT_PATTERN.test(shape.text);
  return { ...scene, shapes: scene.shapes.map((shape) => (isUnsupported(shape) ? rasterizeText(shape) : shape)) };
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
