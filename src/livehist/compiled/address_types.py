"""numba types for Python objects that compiled code uses through a table of 64-bit words, and for dicts of them."""

import operator
from typing import Any

from numba.core import cgutils, errors, types
from numba.core.typing.templates import AbstractTemplate, infer_global
from numba.extending import NativeValue, lower_builtin, models, register_model, unbox

from livehist.compiled.array_types import TABLE_TYPE, unbox_table


class AddressType(types.Type):
    """A value is the address of a table. Each subclass registers `AddressModel`."""


class AddressModel(models.PrimitiveModel):
    def __init__(self, manager: Any, value_type: Any) -> None:
        super().__init__(manager, value_type, manager.lookup(TABLE_TYPE).get_value_type())


@unbox(AddressType)
def _unbox_address(_: Any, address: Any, unboxer: Any) -> Any:
    return NativeValue(unbox_table(unboxer, address))


class AddressDictType(AddressType):
    """The table has one address per key."""

    def __init__(self, item_types: dict[str, AddressType]) -> None:
        self.item_types = item_types
        super().__init__(str(item_types))


register_model(AddressDictType)(AddressModel)


@infer_global(operator.getitem)
class _GetItem(AbstractTemplate):
    def generic(self, arguments: Any, _: Any) -> Any:
        container, key = arguments
        if not isinstance(container, AddressDictType) or not isinstance(key, types.StringLiteral):
            return None
        if key.literal_value not in container.item_types:
            raise errors.TypingError(f"there is no histogram or correction with the key {key.literal_value!r}")
        return container.item_types[key.literal_value](container, key)


@lower_builtin(operator.getitem, AddressDictType, types.StringLiteral)
def _lower_get_item(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    container, key = signature.args
    address = builder.load(cgutils.gep(builder, arguments[0], list(container.item_types).index(key.literal_value)))
    return builder.inttoptr(address, arguments[0].type)
