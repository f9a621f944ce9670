"""The `livehist` command."""
