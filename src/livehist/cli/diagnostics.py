"""`livehist query failures`, `debug` and `profile`."""

from typing import TYPE_CHECKING, Annotated

from typer import Argument

from livehist.cli.options import pass_client
from livehist.cli.terminal import print_line
from livehist.errors import InvalidRequestError

if TYPE_CHECKING:
    from livehist.client.client import Client

MAX_SHOWN_RANGE_COUNT = 10


@pass_client
def list_failures(client: "Client", query_id: str) -> None:
    """Print the exceptions of the analysis, grouped by traceback."""
    if not (failures := client.get_query(query_id).list_failures()):
        print_line("The analysis has raised no exception.")
    for number, failure in enumerate(failures, start=1):
        print_line(f"Failure {number}: {failure}")
        for item in failure.ranges[:MAX_SHOWN_RANGE_COUNT]:
            print_line(f"  {item.dataset}: {item.file} [{item.start}, {item.stop})")


@pass_client
def debug_failure(
    client: "Client",
    query_id: str,
    number: Annotated[int, Argument(min=1, help="The failure's number in `livehist query failures`.")] = 1,
) -> None:
    """Run a chunk that raised an exception on this machine, and open pdb."""
    if number > len(failures := client.get_query(query_id).list_failures()):
        raise InvalidRequestError(f"query {query_id} has no failure {number}; it has {len(failures)}")
    failures[number - 1].debug()


@pass_client
def print_profile(client: "Client", query_id: str) -> None:
    """Print the costliest functions, lines and branches of the analysis, over all workers."""
    print_line(str(client.get_query(query_id).get_profile()))
