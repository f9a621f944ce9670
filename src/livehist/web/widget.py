"""The live page of a query as a Jupyter widget. It communicates through the kernel and opens no port."""

import base64
import html
import json
import threading
import time
import urllib.parse
from typing import Any, cast
from weakref import WeakValueDictionary

import anywidget
import comm
import traitlets
from IPython.core.getipython import get_ipython
from IPython.display import DisplayHandle, display

from livehist.client.client import Client
from livehist.client.query import Query
from livehist.web.assets import bundle_script, read_asset
from livehist.web.protocol import Topic
from livehist.web.query_feed import QueryFeed
from livehist.web.static_image import describe_view, encode_image

MIN_IMAGE_INTERVAL_SECONDS = 1.0
IMAGE_INTERVAL_FACTOR = 5  # The pause after an image, in multiples of the time that it took to draw.

_feeds_by_widget_id: WeakValueDictionary[str, QueryFeed] = WeakValueDictionary()


def _forward_command(message: dict[str, Any]) -> None:
    data = message["content"]["data"]
    if feed := _feeds_by_widget_id.get(data["widget_id"]):
        feed.handle_command(data["text"])


def _explain_reattachment(client: Client, query: Query) -> str:
    if client.has_temporary_cluster:
        return (
            "If the kernel has ended, so has its LocalCluster, with this query: submit it again. "
            "A LocalCluster with a state_directory keeps its queries."
        )
    return f'To attach again: livehist.show(client.get_query("{query.id}"))'


class QueryWidget(anywidget.AnyWidget):
    """The traits that are named after topics retain their latest JSON message, for displays that are rendered later.

    A second output has an image of the last view, which a saved or exported notebook shows and the widget hides.
    """

    _esm = bundle_script("widget_entry.js")
    _css = read_asset("style.css")
    reattachment_hint = traitlets.Unicode().tag(sync=True)
    widget_id = traitlets.Unicode().tag(sync=True)
    settings = traitlets.Unicode().tag(sync=True)
    catalog = traitlets.Unicode('{"plots": [], "note": ""}').tag(sync=True)
    view = traitlets.Unicode().tag(sync=True)
    overlay = traitlets.Unicode().tag(sync=True)
    queries = traitlets.Unicode().tag(sync=True)
    diagnostics = traitlets.Unicode().tag(sync=True)
    insights = traitlets.Unicode().tag(sync=True)
    image = traitlets.Dict().tag(sync=True)
    error = traitlets.Unicode().tag(sync=True)

    def __init__(self, query: Query, compare: Query | None) -> None:
        self._query, client = query, cast(Client, query.client)
        self._feed = QueryFeed(client, query.id, self._publish_message, includes_hidden_plots=True)
        self._image_output = DisplayHandle()
        self._image_lock = threading.Lock()
        self._image_key: object = None
        widget_id, text = f"livehist-{self._image_output.display_id}", f"Query {query.id} has no view yet."
        self._image_bundle = {"text/html": f'<p class="{widget_id}">{html.escape(text)}</p>', "text/plain": text}
        self._image_requested = threading.Event()
        self._is_live = True
        self._shell = get_ipython()
        settings = urllib.parse.quote(json.dumps({"compare": compare.id} if compare else {}))
        super().__init__(widget_id=widget_id, reattachment_hint=_explain_reattachment(client, query), settings=settings)
        self.on_msg(lambda widget, text, buffers: self._feed.handle_command(text))
        _feeds_by_widget_id[widget_id] = self._feed
        comm.get_comm_manager().register_target("livehist", lambda opened, _: opened.on_msg(_forward_command))
        self.observe(lambda _: self._image_requested.set(), "settings")
        self._feed.set_overlay(compare.id if compare else None)
        self._feed.start()
        client.call_before_close(self._close_feed)
        if self._shell is not None:
            self._shell.events.register("post_run_cell", self._show_last_view)
            threading.Thread(target=self._update_images, name="livehist-image", daemon=True).start()

    def __repr__(self) -> str:
        return f"<Live plots of query {self._query.id}>"

    def close(self) -> None:
        """Remove the widget. The query is not affected."""
        self._is_live = False
        self._feed.close()
        super().close()

    def _ipython_display_(self) -> None:
        data, metadata = self._repr_mimebundle_() or ({}, {})
        display(data, metadata=metadata, raw=True)
        with self._image_lock:
            self._image_output.display(self._image_bundle, raw=True)

    def _publish_message(self, topic: Topic, text: str) -> None:
        if not self.has_trait(topic):
            self.send({"topic": topic, "message": text})
            return
        previous_text = getattr(self, topic)
        setattr(self, topic, text)
        if topic in ("view", "overlay"):
            had_plots = previous_text and json.loads(previous_text)["slices"]
            if not had_plots or json.loads(text)["summary"]["is_final"]:
                self._image_requested.set()

    def _show_last_view(self, _: object = None) -> None:
        """Show the view that the user's code has seen, since the notebook may end or be saved right after this cell."""
        if self._is_live and self._query.last_info.status.is_final:
            is_behind = not self.view or json.loads(self.view)["summary"]["sequence"] < self._query.last_info.sequence
            if is_behind or ("compare" in self._decode_settings() and not self.overlay):
                self._feed.publish_last_view()
            self._update_image()

    def _close_feed(self) -> None:
        if self._is_live:
            self._is_live = False
            if getattr(self._shell, "exit_now", False):  # A kernel that is shutting down can truncate messages.
                self._feed.close()
                return
            self._feed.publish_last_view()
            self._feed.close()
            self._update_image()

    def _update_images(self) -> None:
        while self._is_live:
            started_at = time.monotonic()
            self._update_image()
            pause_seconds = IMAGE_INTERVAL_FACTOR * (time.monotonic() - started_at)
            self._image_requested.wait(max(MIN_IMAGE_INTERVAL_SECONDS, pause_seconds))
            self._image_requested.clear()

    def _decode_settings(self) -> Any:
        return json.loads(urllib.parse.unquote(self.settings))

    def _update_image(self) -> None:
        with self._image_lock:
            key = (self.view, self.overlay, self.settings)
            if self._shell is None or not self.view or key == self._image_key:
                return
            catalog, view, overlay = (json.loads(text or "null") for text in (self.catalog, self.view, self.overlay))
            png = base64.b64encode(encode_image(catalog, view, overlay, self._decode_settings())).decode()
            text = describe_view(view)
            source = f"data:image/png;base64,{png}"
            markup = f'<img class="{self.widget_id}" alt="{html.escape(text)}" src="{source}">'
            self._image_key, self._image_bundle = key, {"text/html": markup, "image/png": png, "text/plain": text}
            self._image_output.update(self._image_bundle, raw=True)
            self.image = self._image_bundle


def show(query: Query, compare: Query | None = None) -> QueryWidget:
    """Return a widget with the live plots of `query`, over those of `compare`. It updates in the background."""
    return QueryWidget(query, compare)
