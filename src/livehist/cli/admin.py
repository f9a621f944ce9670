"""Commands that need the administrator's token."""

from typing import TYPE_CHECKING

import typer

from livehist.cli.options import pass_client
from livehist.cli.terminal import print_line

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
