"""Writes a page's scene, as static/scene.js defines it, to a PDF file with vector graphics and embedded fonts."""

import io
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

POINTS_PER_INCH = 72  # One pixel of the scene becomes one point.
_ALIGNMENT_BY_ANCHOR = {"start": "left", "middle": "center", "end": "right"}

Length = Annotated[float, Meta(gt=0, le=20_000)]


class Box(Struct):
    left: float
    top: float
    right: float
    bottom: float


class TextShape(Struct, tag="text"):
    text: str
    x: float
    y: float
    size: float
    anchor: Literal["start", "middle", "end"]
    angle: float
    color: str
    width: float

    def draw(self, axes: Any) -> None:
        alignment = {"ha": _ALIGNMENT_BY_ANCHOR[self.anchor], "va": "baseline", "rotation_mode": "anchor"}
        text = axes.text(self.x, self.y, self.text, size=self.size, color=self.color, parse_math=False, **alignment)
        # The font may be wider than the browser's.
        size = self.size * min(1, self.width / max(1, text.get_window_extent().width))
        text.set(size=max(1, size), rotation=-self.angle)


class PathShape(Struct, tag="path"):
    lines: list[list[tuple[float, float]]]
    fill: str
    stroke: str
    width: float
    opacity: float
    dash: float
    clip: Box | None

    def draw(self, axes: Any) -> None:
        from matplotlib.patches import PathPatch
        from matplotlib.path import Path
        from matplotlib.transforms import Bbox, TransformedBbox

        path = Path.make_compound_path(*map(Path, self.lines))
        patch = PathPatch(path, facecolor=self.fill, edgecolor=self.stroke, linewidth=self.width, alpha=self.opacity)
        axes.add_artist(patch)
        if self.dash:
            patch.set_linestyle((0, [self.dash / self.width] * 2))
        if box := self.clip:
            patch.set_clip_box(TransformedBbox(Bbox([[box.left, box.bottom], [box.right, box.top]]), axes.transData))


class ImageShape(Struct, tag="image"):
    box: Box
    png: bytes

    def draw(self, axes: Any) -> None:
        from matplotlib.image import imread

        extent = (self.box.left, self.box.right, self.box.bottom, self.box.top)
        axes.imshow(imread(io.BytesIO(self.png)), extent=extent, aspect="auto", interpolation="none")


class Scene(Struct):
    width: Length
    height: Length
    shapes: list[TextShape | PathShape | ImageShape]


def encode_pdf(scene: Scene) -> bytes:
    from matplotlib.figure import Figure

    size = (scene.width / POINTS_PER_INCH, scene.height / POINTS_PER_INCH)
    axes = (figure := Figure(size, dpi=POINTS_PER_INCH)).add_axes((0, 0, 1, 1))
    axes.set(xlim=(0, scene.width), ylim=(scene.height, 0))
    axes.set_axis_off()
    for shape in scene.shapes:
        shape.draw(axes)
    for artist in axes.get_children():
        artist.set_zorder(0)  # Draws them in the order of the scene.
    figure.savefig(file := io.BytesIO(), format="pdf")
    return file.getvalue()
