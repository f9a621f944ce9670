"""The variables that a script sets itself, as opposed to those that its trial call of the analysis has set."""

import ast
import builtins
import dis
import itertools
import random
import sys
import traceback
from collections.abc import Callable, Collection, Container, Iterable, Iterator, Mapping
from inspect import getattr_static
from types import BuiltinFunctionType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

from livehist.shipping.bytecode import list_code_names
from livehist.shipping.local_modules import is_local_module, is_local_path
from livehist.shipping.module_variables import is_user_function, iter_variables
from livehist.shipping.pickling import AnalysisPickler

ANY_ATTRIBUTE = ".*"  # The name of an attribute that is computed.
_CONSTRUCTOR_NAMES = ("__init__", "__post_init__")
_ANALYSIS_METHOD_NAMES = frozenset({"process", "__call__"})  # A call of one is a trial call.


class Setting(NamedTuple):
    """An assignment to `name`, which starts with a dot if it is an attribute of `owner`; or with `is_call`, its call.

    `scope` is the enclosing function. It and `owner` are empty if there is none, or if it has no plain name. The
    `owner` of a call may be any expression.
    """

    scope: str
    owner: str
    name: str
    is_call: bool = False
    is_statement: bool = False  # A call whose result is discarded.
    is_key: bool = False  # Only a keyword, or a string in a container literal, which `setattr` may receive.


def _is_set(value: ast.expr) -> bool:
    return not isinstance(value, ast.Constant) or bool(value.value)


def iter_settings(node: ast.AST, scope: str = "") -> Iterator[Setting]:
    """Yield the calls outside classes, and the assignments of other values than None, False or zero."""
    match node:
        case ast.ClassDef() | ast.Lambda():
            return
        case ast.FunctionDef(name=name) | ast.AsyncFunctionDef(name=name):
            scope = scope or name
        case ast.Call(func=ast.Name(id="setattr"), args=[_, attribute, _]):
            yield Setting(scope, "", f".{attribute.value!s}" if isinstance(attribute, ast.Constant) else ANY_ATTRIBUTE)
        case (
            ast.Expr(value=ast.Call(func=ast.Name() | ast.Attribute() as callee))
            | ast.Call(func=ast.Name() | ast.Attribute() as callee)
        ):
            owner, _, name = ast.unparse(callee).rpartition(".")
            yield Setting(scope, owner, name, is_call=True, is_statement=isinstance(node, ast.Expr))
        case ast.keyword(arg=str(name)):
            yield Setting(scope, "", f".{name}", is_key=True)
        case ast.Dict(keys=items) | ast.List(elts=items) | ast.Tuple(elts=items):
            constants = (item.value for item in items if isinstance(item, ast.Constant))
            yield from (Setting(scope, "", f".{key}", is_key=True) for key in constants if type(key) is str)
        case ast.Assign(value=value) | ast.AnnAssign(value=value) if value and _is_set(value):
            for target in node.targets if isinstance(node, ast.Assign) else [node.target]:
                for item in getattr(target, "elts", [target]):
                    if isinstance(item, ast.Attribute):
                        yield Setting(scope, "" if scope else getattr(item.value, "id", ""), f".{item.attr}")
                    elif isinstance(item, ast.Name) and not scope:
                        yield Setting(scope, "", item.id)
    for child in ast.iter_child_nodes(node):
        yield from iter_settings(child, scope)


def get_script_namespace() -> dict[str, Any]:
    """A profiler runs the script with other globals than those of the module `__main__`."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_globals.get("__name__") == "__main__" and is_local_path("__main__", frame.f_code.co_filename):
            return frame.f_globals
    return vars(sys.modules["__main__"])


def _is_script_namespace(namespace: Mapping[str, Any]) -> bool:
    """Return whether `namespace` has the globals of a local file that was run instead of imported, as by `runpy`."""
    name, path = str(namespace.get("__name__")), namespace.get("__file__")
    is_imported = namespace.get("__spec__") and getattr(sys.modules.get(name), "__dict__", None) is namespace
    return bool(path) and is_local_path(name, str(path)) and (name == "__main__" or not is_imported)


def list_script_namespaces(functions: Iterable[FunctionType]) -> list[dict[str, Any]]:
    """Return the globals of the script, and of the other scripts that are running or have defined `functions`."""
    namespaces = [frame.f_globals for frame, _ in traceback.walk_stack(sys._getframe())]
    namespaces += [function.__globals__ for function in functions]
    return list(
        {id(item): item for item in (get_script_namespace(), *filter(_is_script_namespace, namespaces))}.values()
    )


def resolve_callee(call: Setting, namespaces: Iterable[dict[str, Any]]) -> tuple[Any, Any]:
    """Return the callee and the object of which it is an attribute. Raises `AttributeError` if that is local."""
    root_name, *names = filter(None, [*call.owner.split("."), call.name])
    scopes = *namespaces, vars(builtins), sys.modules
    if (scope := next((scope for scope in scopes if root_name in scope), None)) is None:
        raise AttributeError(root_name)
    owner, value = None, scope[root_name]
    for name in names:
        owner, value = value, getattr_static(value, name)
    if isinstance(value, MethodType):
        return value.__func__, value.__self__
    return (value.__func__ if isinstance(value, classmethod | staticmethod) else value), owner


def _list_assigned_names(code: CodeType, namespace: dict[str, Any], is_read: bool = False) -> set[str]:
    """Return the globals and attributes to which `code` assigns a set value. With `is_read`, it also reads its own."""
    global_prefix = "" if namespace.get("__name__") == "__main__" else "."
    instructions = [item for item in dis.get_instructions(code) if item.opname != "EXTENDED_ARG"]
    names, read_names = set(), set()
    for index, item in enumerate(instructions):
        previous = instructions[index - 1]
        owner = previous.argval[-1] if previous.opname.count("_FAST") == 2 else previous.argval  # From Python 3.13 on.
        if item.opname == "LOAD_GLOBAL" or (item.opname == "LOAD_ATTR" and owner in ("self", "cls", 1)):
            read_names.add(item.argval)  # The argument 1 is that of `COPY`, in an augmented assignment.
        elif item.opname in ("STORE_ATTR", "STORE_GLOBAL"):
            source = instructions[index - 2] if item.opname == "STORE_ATTR" else previous
            if source.opname not in ("LOAD_CONST", "LOAD_SMALL_INT") or source.argval:
                names.add(("." if item.opname == "STORE_ATTR" else global_prefix) + item.argval)
    return {name for name in names if (name.removeprefix(".") in read_names) == is_read}


def _list_local_callees(code: CodeType) -> list[str]:
    """Return the local variables that `code` calls. `PUSH_NULL` precedes one up to Python 3.12, and then follows it."""
    instructions = [item for item in dis.get_instructions(code) if item.opname != "EXTENDED_ARG"]
    return [
        right.argval[-1] if type(right.argval) is tuple else right.argval
        for left, right in itertools.pairwise(instructions if sys.version_info < (3, 13) else reversed(instructions))
        if left.opname == "PUSH_NULL" and ("LOAD_FAST" in right.opname or right.opname == "LOAD_DEREF")
    ]


def _is_class_or_runner(value: Any) -> bool:
    return issubclass(type(value), type) or any(
        base.__name__ == "Runner" and base.__module__.startswith(("coffea.", "livehist."))
        for base in type(value).__mro__
    )


def _may_call_local_processor(code: CodeType) -> bool:
    """The local variables of `code` are known only while it runs, as in a `main` function that submits."""
    if not (names := _list_local_callees(code)):
        return False
    variables = next((frame.f_locals for frame, _ in traceback.walk_stack(None) if frame.f_code is code), {})
    return not all(_is_class_or_runner(variables.get(name)) for name in names)


class ScriptCalls:
    """What the script does other than calling the analysis: its `settings`, and the user's `code` that it may run.

    Each item of `code` has its globals. The callee of a method of a local variable is known only by its name.
    """

    def __init__(
        self,
        settings: Iterable[Setting],
        namespaces: list[dict[str, Any]],
        pickler: AnalysisPickler,
        module_names: Collection[str],
    ) -> None:
        namespace = {name: value for item in reversed(namespaces) for name, value in item.items()}
        script_names = {"__main__", *(item.get("__name__") for item in namespaces)}
        shipped_types = {ModuleType, *map(type, pickler.objects.values())}
        scopes = {function.__qualname__ for function in pickler.functions if function.__module__ in script_names}
        self.settings = [
            setting
            for setting in settings
            if setting.scope not in scopes
            if setting.is_call or setting.owner not in namespace or type(namespace[setting.owner]) in shipped_types
        ]
        self._values = [*pickler.objects.values(), *namespace.values()]
        self._values += [value for name in module_names for _, value in iter_variables(name)]
        classes = (
            item for item in namespace.values() if issubclass(type(item), type) and item.__module__ in script_names
        )
        self._values += [
            item.__func__ if isinstance(item, classmethod | staticmethod) else item
            for owner in classes
            for item in vars(owner).values()
        ]
        self._module_names, self._shipped_ids, self._callees = module_names, pickler.objects.keys(), list[Any]()
        self._functions_by_name: dict[str, list[FunctionType]] = {}
        for function in filter(self._is_setter, self._values):
            self._functions_by_name.setdefault(function.__name__, []).append(function)
        self.code: dict[CodeType, dict[str, Any]] = {}
        self._add_script_calls(namespaces)
        for frame, _ in traceback.walk_stack(None):  # The submission may be in a module's function.
            name = str(frame.f_globals.get("__name__"))
            if name not in script_names and is_local_path(name, frame.f_code.co_filename):
                self._add_code(frame.f_code, frame.f_globals)

    def has_call(self, module: ModuleType, *names: str) -> bool:
        """Return whether the script may call one of the functions `names` of `module`."""
        functions = [getattr(module, name) for name in names]
        functions += [function.__func__ for function in functions if isinstance(function, MethodType)]
        values = [
            callee for callee, owner in self._callees if type(owner).__module__ != "random" or owner is random._inst
        ]
        for code, namespace in self.code.items():
            values += _list_named_values(code, namespace, lambda _: True)
        return any(value is function for value in values for function in functions)

    def list_explicit_names(self, strings: Container[str]) -> list[str]:
        """Return those of `strings` that the script assigns, directly or through a setter.

        An attribute or a module's global starts with a dot, unlike a global of the script. `setattr` may assign
        any attribute. If a trial call may have done so too, only the names that the code quotes count.
        """
        names = {setting.name for setting in self.settings if not (setting.is_call or setting.is_key)}
        setters = [(code, namespace) for code, namespace in self.code.items() if code.co_name != "__init__"]
        setters += [
            (value.fset.__code__, value.fset.__globals__)
            for value in self._values
            if type(value) is property and type(value.fset) is FunctionType and f".{value.fset.__name__}" in names
        ]
        names.update(name for setter in setters for name in _list_assigned_names(*setter))
        names.update(ANY_ATTRIBUTE for code in self.code if "setattr" in code.co_names)
        if ANY_ATTRIBUTE in names and self._may_have_trial_call():
            names.update(setting.name for setting in self.settings if setting.is_key)
            constants = (item for code in self.code for item in code.co_consts)
            keys = (key for item in constants for key in (item if type(item) is tuple else [item]))
            names = (names | {f".{key}" for key in keys if type(key) is str}) - {ANY_ATTRIBUTE}
        return sorted(name for name in names if name == ANY_ATTRIBUTE or name.removeprefix(".") in strings)

    def _may_have_trial_call(self) -> bool:
        """Return whether the script may call a processor, or a function that assigns a variable that it reads."""
        shipped = [callee for callee, _ in self._callees if id(callee) in self._shipped_ids]
        return (
            any(setting.is_call and setting.name in _ANALYSIS_METHOD_NAMES for setting in self.settings)
            or any(not issubclass(type(callee), type | FunctionType | BuiltinFunctionType) for callee in shipped)
            or any(
                "process" in code.co_names
                or _may_call_local_processor(code)
                or _list_assigned_names(code, scope, is_read=True)
                for code, scope in self.code.items()
                if code.co_name not in _CONSTRUCTOR_NAMES
            )
        )

    def _is_setter(self, value: Any) -> bool:
        return is_user_function(value, self._module_names) and value.__name__ not in _ANALYSIS_METHOD_NAMES

    def _add_script_calls(self, namespaces: list[dict[str, Any]]) -> None:
        for call in (setting for setting in self.settings if setting.is_call):
            try:
                self._callees.append(resolve_callee(call, namespaces))
            except AttributeError:
                self._add_functions(self._functions_by_name.get(call.name, []))
        self._add_functions([callee for callee, _ in self._callees])

    def _add_functions(self, values: list[Any]) -> None:
        for value in values:
            if issubclass(type(value), type):
                self._add_functions([getattr_static(value, name, None) for name in _CONSTRUCTOR_NAMES])
            elif self._is_setter(value):
                self._add_code(value.__code__, value.__globals__)

    def _add_code(self, code: CodeType, namespace: dict[str, Any]) -> None:
        if code not in self.code:
            self.code[code] = namespace
            self._add_functions(_list_named_values(code, namespace, is_local_module))
            self._add_functions(
                [item for name in list_code_names(code) for item in self._functions_by_name.get(name, [])]
            )


def _list_named_values(
    code: CodeType, namespace: dict[str, Any], is_searched: Callable[[ModuleType], bool]
) -> list[Any]:
    """Return the globals that `code` names, and the members that it names of the selected modules among them."""
    names, namespaces, values = set(list_code_names(code)), [namespace], []
    for namespace in namespaces:  # Grows by the modules.
        values += (members := [namespace[name] for name in names & namespace.keys()])
        modules = [value for value in members if type(value) is ModuleType and is_searched(value)]
        namespaces += [vars(module) for module in modules if all(vars(module) is not item for item in namespaces)]
    return values
