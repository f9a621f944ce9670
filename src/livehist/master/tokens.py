"""Revocable per-user tokens. Only their SHA-256 digests are stored."""

import hashlib
import hmac

from msgspec import Struct

from livehist.catalog.names import ADMIN_USER
from livehist.errors import AuthenticationError, InvalidRequestError, NotFoundError
from livehist.model.codec import check_format_version, decode, encode
from livehist.storage.metadata.fenced import FencedStore
from livehist.storage.metadata.request_log import Commit

TOKEN_PREFIX = "tokens/"
TOKEN_FORMAT_VERSION = 1
MIN_TOKEN_LENGTH = 16
MAX_USER_LENGTH = 100


class _TokenRecord(Struct):
    format_version: int
    user: str


def _compute_key(token: str) -> str:
    return TOKEN_PREFIX + hashlib.sha256(token.encode()).hexdigest()


def _require_admin(caller: str) -> None:
    if caller != ADMIN_USER:
        raise AuthenticationError("only the administrator may create or revoke tokens")


class TokenTable:
    def __init__(self, store: FencedStore, admin_token: str) -> None:
        self._store = store
        self._admin_key = _compute_key(admin_token)
        self._users_by_key: dict[str, str] = {}

    async def load(self) -> None:
        for key, value in (await self._store.get_prefix(TOKEN_PREFIX)).items():
            record = decode(value, _TokenRecord)
            check_format_version(key, record.format_version, TOKEN_FORMAT_VERSION)
            self._users_by_key[key] = record.user

    def list_users(self) -> set[str]:
        """Return the users who have a valid token."""
        return {ADMIN_USER, *self._users_by_key.values()}

    async def authenticate_user(self, token: str) -> str:
        key = _compute_key(token)
        if hmac.compare_digest(key, self._admin_key):
            return ADMIN_USER
        if key not in self._users_by_key:
            await self._store.confirm_leadership()  # A later term may have created the token.
            raise AuthenticationError("the token is unknown or has been revoked")
        return self._users_by_key[key]

    async def create_token(self, caller: str, user: str, token: str, commit: Commit) -> None:
        _require_admin(caller)
        if not 0 < len(user) <= MAX_USER_LENGTH or not user.isprintable():
            raise InvalidRequestError(f"user must have 1 to {MAX_USER_LENGTH} printable characters")
        if len(token) < MIN_TOKEN_LENGTH:
            raise InvalidRequestError(f"token must have at least {MIN_TOKEN_LENGTH} characters")
        await commit({_compute_key(token): encode(_TokenRecord(TOKEN_FORMAT_VERSION, user))})
        self._users_by_key[_compute_key(token)] = user

    async def revoke_tokens(self, caller: str, user: str, commit: Commit) -> None:
        _require_admin(caller)
        keys = [key for key, owner in self._users_by_key.items() if owner == user]
        if not keys and user == ADMIN_USER:
            raise InvalidRequestError("admin_token cannot be revoked; replace it in the masters' configuration")
        if not keys:
            raise NotFoundError(f"no token belongs to a user named {user[:MAX_USER_LENGTH]!r}")
        await commit(dict.fromkeys(keys))
        for key in keys:
            self._users_by_key.pop(key, None)
