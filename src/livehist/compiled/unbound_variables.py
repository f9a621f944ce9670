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
            message = f"local variable {name.literal_value!r} is used before it has a value"
            context.call_conv.return_user_exc(builder, UnboundLocalError, (message,))
        return context.get_dummy_value()

    return (types.none(types.boolean, name), emit_check) if isinstance(name, types.StringLiteral) else None


def _list_read_variables(statement: Any) -> list[Any]:
    if not isinstance(statement, ir.Assign):
        return [] if isinstance(statement, ir.Del) else list(statement.list_vars())
    value = statement.value
    return [value] if isinstance(value, ir.Var) else list(value.list_vars()) if isinstance(value, ir.Expr) else []


def _find_unsafe_reads(blocks: Any) -> dict[int, list[Any]]:
    """Return, by the `id` of a statement, the variables that it reads and that some path to it does not assign."""
    graph = compute_cfg_from_blocks(blocks)
    targets = {label: {item.target.name for item in block.find_insts(ir.Assign)} for label, block in blocks.items()}
    unassigned: dict[int, set[str]] = {label: set() for label in blocks}  # At the start of each block.
    unassigned[graph.entry_point()] = {name for names in targets.values() for name in names if name[0] != "$"}
    pending = [graph.entry_point()]
    while pending:
        label = pending.pop()
        for successor, _ in graph.successors(label):
            if names := unassigned[label] - targets[label] - unassigned[successor]:
                unassigned[successor] |= names
                pending.append(successor)
    variables_by_id = {}
    for label, block in blocks.items():
        for statement in block.body:
            if variables := [item for item in _list_read_variables(statement) if item.name in unassigned[label]]:
                variables_by_id[id(statement)] = variables
            if isinstance(statement, ir.Assign):
                unassigned[label].discard(statement.target.name)
    return variables_by_id


def _build_check(variable: Any, flag: Any, location: Any) -> list[Any]:
    function, name, result = (variable.scope.redefine("$check", location) for _ in range(3))
    return [
        ir.Assign(ir.Global("check_assignment", _check_assignment, location), function, location),
        ir.Assign(ir.Const(variable.unversioned_name, location), name, location),
        ir.Assign(ir.Expr.call(function, [flag, name], (), location), result, location),
    ]


@register_pass(mutates_CFG=False, analysis_only=False)
class UnboundVariablePass(FunctionPass):
    """Gives each variable that may be unassigned a flag, which is set when it is assigned and tested when read."""

    _name = "livehist_unbound_variables"

    def __init__(self) -> None:  # It is abstract in the base class.
        FunctionPass.__init__(self)

    def run_pass(self, state: Any) -> bool:
        blocks = state.func_ir.blocks
        if not (variables_by_id := _find_unsafe_reads(blocks)):
            return False
        entry = blocks[min(blocks)]
        names = sorted({variable.name for variables in variables_by_id.values() for variable in variables})
        flag_by_name = {name: entry.scope.redefine("$is_assigned", entry.loc) for name in names}
        for block in blocks.values():
            statements, block.body = block.body, []
            for statement in statements:
                location = statement.loc
                for variable in variables_by_id.get(id(statement), ()):
                    block.body += _build_check(variable, flag_by_name[variable.name], location)
                block.body.append(statement)
                if isinstance(statement, ir.Assign) and statement.target.name in flag_by_name:
                    block.body.append(
                        ir.Assign(ir.Const(True, location), flag_by_name[statement.target.name], location)
                    )
        entry.body[:0] = [ir.Assign(ir.Const(False, entry.loc), flag, entry.loc) for flag in flag_by_name.values()]
        state.func_ir._definitions = ir_utils.build_definitions(blocks)
        return True
