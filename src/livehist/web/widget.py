"""The live page of a query as a Jupyter widget. It communicates through the kernel and opens no port."""

from typing import Any

import anywidget
import traitlets

from livehist.client.query import Query
from livehist.web.assets import bundle_script, bundle_style_sheet
from livehist.web.protocol import Topic
from livehist.web.query_feed import QueryFeed

# A kernel that is running a cell may not receive the page's subscription, so this many plots are sent without one.
DEFAULT_PLOT_COUNT = 6


class QueryWidget(anywidget.AnyWidget):
    """Each trait retains the latest JSON message of its topic, for displays that are rendered later."""

    _esm = bundle_script("widget_entry.js")
    _css = bundle_style_sheet()
    catalog = traitlets.Unicode().tag(sync=True)
    view = traitlets.Unicode().tag(sync=True)
    error = traitlets.Unicode().tag(sync=True)

    def __init__(self, query: Query) -> None:
        self._query_id = query.id
        self._feed = QueryFeed(lambda: query, self._publish_message, DEFAULT_PLOT_COUNT)
        super().__init__()
        self.on_msg(self._handle_command)
        self._feed.start()

    def __repr__(self) -> str:
        return f"<Live plots of query {self._query_id}>"

    def close(self) -> None:
        """Remove the widget. The query is not affected."""
        self._feed.close()
        super().close()

    def _handle_command(self, widget: Any, text: str, buffers: Any) -> None:
        self._feed.handle_command(text)

    def _publish_message(self, topic: Topic, text: str) -> None:
        if self.has_trait(topic):
            setattr(self, topic, text)
        else:
            self.send({"topic": topic, "message": text})


def show(query: Query) -> QueryWidget:
    """Return a widget with the live plots of `query`. It updates in the background until the query ends."""
    return QueryWidget(query)
