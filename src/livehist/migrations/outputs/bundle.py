"""The field in which versions 2 to 4 stored the many small histograms of a dict."""

from livehist.outputs.nodes.base import ArrayNode, Count, Node


class Bundle(Node):
    """`layout` is an encoded dict node in which each array is replaced by its length; `bins` concatenates the arrays.

    The node's ranks are relative to `rank`.
    """

    layout: bytes
    rank: int
    size: Count
    bins: ArrayNode
