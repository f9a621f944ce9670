"""Commands that need the administrator's token."""

from typing import TYPE_CHECKING

import typer

from livehist.cli.options import pass_client
from livehist.cli.terminal import format_duration, format_quantity, print_line, print_table

if TYPE_CHECKING:
    from livehist.client.client import Client

token_app = typer.Typer(no_args_is_help=True, help="Create and revoke users' tokens.")


@token_app.command("create")
@pass_client
def create_token(client: "Client", user: str) -> None:
    """Print a new token for USER. It cannot be shown again."""
    print_line(client.create_token(user))


@token_app.command("revoke")
@pass_client
def revoke_tokens(client: "Client", user: str) -> None:
    """Revoke every token of USER, and stop their queries."""
    client.revoke_tokens(user)
    print_line(f"Revoked the tokens of {user}")


@pass_client
def forget_storage_root(client: "Client", name: str) -> None:
    """Let registrations proceed without a decommissioned storage root."""
    client.forget_storage_root(name)
    print_line(f"Registrations no longer need storage root {name}")


@pass_client
def drain_node(client: "Client", node: str) -> None:
    """Wait until NODE can be stopped: its chunks, outputs, derived files or leadership have gone to other nodes."""
    client.drain_node(node)
    print_line(f"{node} is drained and can be stopped. A restart returns it to service.")


@pass_client
def show_usage(client: "Client") -> None:
    """Show each user's slot time, unfinished queries and stored bytes. Other users than admin see only their own."""
    rows = [
        (
            usage.user,
            format_duration(usage.slot_seconds),
            usage.running_query_count,
            usage.queued_query_count,
            format_quantity(usage.stored_byte_count, "B"),
        )
        for usage in client.get_cluster_usage()
    ]
    print_table(["User", ">Slot time", ">Running", ">Queued", ">Stored"], rows)
