"""The defaults of a pydantic model's fields, which its compiled validator holds instead of class attributes."""

import sys
from typing import Any

from livehist.shipping.aliases import list_reachable_objects
from livehist.shipping.local_modules import is_local_module

DEFAULTS_NAME = "__field_defaults__"  # Of the variable that stands for them.


def get_model_defaults(model: type) -> dict[str, Any]:
    fields = vars(model).get("__pydantic_fields__") or {}
    return {name: field.default for name, field in fields.items() if not (field.is_required() or field.default_factory)}


def list_field_class_names(model: type) -> list[str]:
    """Validation creates instances of those classes, although no code may name them."""
    annotations = [field.annotation for field in (vars(model).get("__pydantic_fields__") or {}).values()]
    parts = list_reachable_objects(annotations) if annotations else []
    return [part.__qualname__.partition(".")[0] for part in parts if issubclass(type(part), type)]


def set_model_defaults(model: Any, defaults: Any) -> None:
    """Also rebuild the user's other models, which may have a copy of the schema of `model`."""
    for name, default in defaults.items() if isinstance(defaults, dict) else ():
        model.__pydantic_fields__[name].default = default
    models = [sys.modules["pydantic"].BaseModel]
    for base in models:  # Grows by the subclasses.
        models += [item for item in base.__subclasses__() if item not in models]
    for item in [model, *(item for item in models if is_local_module(item.__module__))]:
        item.model_rebuild(force=True, raise_errors=False)
