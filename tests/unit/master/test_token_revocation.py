import asyncio
from unittest import mock

import pytest

from livehist.errors import LivehistError
from livehist.master.tokens import TokenTable


@pytest.mark.parametrize(("user", "message"), [("Alice", "no token belongs"), ("admin", "cannot be revoked")])
def test_revocation_without_effect_is_an_error(user, message):
    tokens, commit = TokenTable(mock.Mock(), "a" * 16), mock.AsyncMock()
    asyncio.run(tokens.create_token("admin", "alice", "b" * 16, commit))
    with pytest.raises(LivehistError, match=message):
        asyncio.run(tokens.revoke_tokens("admin", user, commit))
    assert "alice" in tokens.list_users()
