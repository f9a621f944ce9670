"""Makes the use of an unassigned local variable raise `UnboundLocalError`. numba would give it all zero bits."""

from typing import Any

from numba.core import ir, ir_utils, types
from numba.core.analysis import compute_cfg_from_blocks
from numba.core.compiler_machinery import FunctionPass, register_pass
from numba.extending import intrinsic


@intrinsic(prefer_literal=True)
def _check_assignment(_, is_assigned, name):  # type: ignore[no-untyped-def]
    def emit_check(context: Any, builder: Any, _: Any, values: Any) -> Any:
        with builder.if_then(builder.not_(values[0]), likely=False):
            message = f"{name.literal_value} is used before it has a value"
            context.call_conv.return_user_exc(builder, UnboundLocalError, (message,))
        return context.get_dummy_value()

    return (types.none(types.boolean, name), emit_check) if isinstance(name, types.StringLiteral) else None


def _is_copy(statement: Any) -> bool:
    return isinstance(statement, ir.Assign) and isinstance(statement.value, ir.Var)


def _list_used_variables(statement: Any) -> list[Any]:
    """A copy is no use: from Python 3.12 on, a comprehension saves and restores a variable that may be unassigned."""
    if not isinstance(statement, ir.Assign):
        return [] if isinstance(statement, ir.Del) else list(statement.list_vars())
    return list(statement.value.list_vars()) if isinstance(statement.value, ir.Expr) else []


def _update_unassigned(statement: Any, unassigned: set[str]) -> None:
    if _is_copy(statement) and statement.value.name in unassigned:
        unassigned.add(statement.target.name)
    elif isinstance(statement, ir.Assign):
        unassigned.discard(statement.target.name)


def _find_unsafe_uses(blocks: Any) -> tuple[dict[int, list[Any]], set[str]]:
    """Return the variables that may lack a value when used, by the statement's `id`, and all that need flags."""
    graph = compute_cfg_from_blocks(blocks)
    names = {item.target.name for block in blocks.values() for item in block.find_insts(ir.Assign)}
    unassigned_by_label: dict[int, set[str]] = {label: set() for label in blocks}  # At the start of each block.
    unassigned_by_label[graph.entry_point()] = {name for name in names if not name.startswith("$")}
    pending, variables_by_id, flagged_names = [graph.entry_point()], {}, set[str]()
    while pending:
        unassigned = unassigned_by_label[label := pending.pop()].copy()
        for statement in blocks[label].body:
            if variables := [item for item in _list_used_variables(statement) if item.name in unassigned]:
                variables_by_id[id(statement)] = variables
                flagged_names.update(item.name for item in variables)
            if _is_copy(statement) and statement.value.name in unassigned:
                flagged_names.update([statement.value.name, statement.target.name])
            _update_unassigned(statement, unassigned)
        for successor, _ in graph.successors(label):
            if not unassigned <= unassigned_by_label[successor]:
                unassigned_by_label[successor] |= unassigned
                pending.append(successor)
    return variables_by_id, flagged_names


def _build_check(variable: Any, flag: Any, location: Any) -> list[Any]:
    description = "a local variable" if variable.is_temp else f"the local variable {variable.unversioned_name!r}"
    function, name, result = (variable.scope.redefine("$check", location) for _ in range(3))
    return [
        ir.Assign(ir.Global("check_assignment", _check_assignment, location), function, location),
        ir.Assign(ir.Const(f"{description} in line {location.line}", location), name, location),
        ir.Assign(ir.Expr.call(function, [flag, name], (), location), result, location),
    ]


@register_pass(mutates_CFG=False, analysis_only=False)
class UnboundVariablePass(FunctionPass):
    """Gives each variable that may be unassigned a flag, which is set when it is assigned and tested when used."""

    _name = "livehist_unbound_variables"

    def __init__(self) -> None:  # It is abstract in the base class.
        FunctionPass.__init__(self)

    def run_pass(self, state: Any) -> bool:
        blocks = state.func_ir.blocks
        variables_by_id, names = _find_unsafe_uses(blocks)
        if not variables_by_id:
            return False
        entry = blocks[min(blocks)]
        flag_by_name = {name: entry.scope.redefine("$is_assigned", entry.loc) for name in sorted(names)}
        for block in blocks.values():
            statements, block.body = block.body, []
            for statement in statements:
                location = statement.loc
                for variable in variables_by_id.get(id(statement), ()):
                    block.body += _build_check(variable, flag_by_name[variable.name], location)
                block.body.append(statement)
                if isinstance(statement, ir.Assign) and statement.target.name in flag_by_name:
                    source_flag = (
                        flag_by_name.get(getattr(statement.value, "name", "")) if _is_copy(statement) else None
                    )
                    value = source_flag or ir.Const(True, location)
                    block.body.append(ir.Assign(value, flag_by_name[statement.target.name], location))
        entry.body[:0] = [ir.Assign(ir.Const(False, entry.loc), flag, entry.loc) for flag in flag_by_name.values()]
        state.func_ir._definitions = ir_utils.build_definitions(blocks)
        return True
