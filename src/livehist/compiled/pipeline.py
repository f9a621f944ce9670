"""numba's compiler pipeline, with checked arithmetic and a lowering that avoids mispredicted branches.

An event's lists have a few items and its cuts are random, so those branches take most of the time of a loop.
journal/compiled-analyses.md has the gain of each measure.
"""

from collections.abc import Container
from typing import Any

import numba
from llvmlite import ir as llvm_ir
from numba.core import cgutils, compiler, ir, typed_passes, types, untyped_passes
from numba.core.analysis import compute_cfg_from_blocks
from numba.core.compiler_machinery import register_pass

from livehist.compiled.arithmetic import CheckedLower, CheckedTypingContext, get_checked_ufunc_loops
from livehist.compiled.array_types import ListIteratorType
from livehist.compiled.direct_fill import emit_direct_fill
from livehist.compiled.emitter import emit_select
from livehist.compiled.four_vectors import check_identity_test
from livehist.compiled.identity import check_record_identity
from livehist.compiled.if_conversion import find_conditional_bodies
from livehist.compiled.list_arguments import check_list_operation, convert_numpy_arguments, mark_list_copy
from livehist.compiled.list_methods import find_borrowed_receivers, find_list_method
from livehist.compiled.sorting import emit_sort, resolve_sort
from livehist.compiled.unbound_variables import UnboundVariablePass
from livehist.compiled.variations import WeightDictPass

# One masked iteration then covers most lists. A `vectorize.width` would also permit LLVM to reorder float additions.
_SHORT_LOOP_HINTS = (
    ("llvm.loop.unroll.disable",),
    ("llvm.loop.vectorize.predicate.enable", cgutils.true_bit),
    ("llvm.loop.interleave.count", cgutils.int32_t(2)),
)


class _EventLoopTypingContext(CheckedTypingContext):
    def resolve_function_type(self, function: Any, arguments: Any, keywords: Any) -> Any:
        for check_call in (check_identity_test, check_record_identity, check_list_operation):
            check_call(function, arguments)
        arguments = convert_numpy_arguments(function, arguments)
        signature = resolve_sort(self, function, arguments, dict(keywords))
        return mark_list_copy(function, signature or super().resolve_function_type(function, arguments, keywords))


class _EventLoopLower(CheckedLower):
    _merged_names: Container[str] = ()  # Set, with `_condition`, while a `ConditionalBody` is lowered.

    def pre_lower(self) -> None:
        super().pre_lower()
        graph = compute_cfg_from_blocks(self.blocks)
        bodies = find_conditional_bodies(self.func_ir, graph, self.fndesc.typemap)
        self._body_by_branch_id = {id(self.blocks[label].terminator): body for label, body in bodies.items()}
        self._predicate_by_block_id: dict[int, tuple[Any, Container[str]]] = {}
        self._hints_by_latch_id: dict[int, Any] = {}
        for loop in filter(self._is_loop_over_field, graph.loops().values()):
            hints = llvm_ir.MDValue(self.module, [], name=str(len(self.module.metadata)))
            hints.operands = (hints, *map(self.module.add_metadata, _SHORT_LOOP_HINTS))
            latch_labels = (label for label, _ in graph.predecessors(loop.header) if label in loop.body)
            self._hints_by_latch_id |= {id(self.blocks[label]): hints for label in latch_labels}

    def _is_loop_over_field(self, loop: Any) -> bool:
        iterator_types = (self.typeof(item.value.name) for item in self.blocks[loop.header].find_exprs("iternext"))
        return any(isinstance(item, ListIteratorType) and "." in item.content.label for item in iterator_types)

    def pre_block(self, block: Any) -> None:
        super().pre_block(block)
        self._condition, self._merged_names = self._predicate_by_block_id.get(id(block), (None, ()))
        self._receiver_by_method = find_borrowed_receivers(self.context, block, self.fndesc.typemap)

    def post_block(self, block: Any) -> None:
        super().post_block(block)
        if id(block) in self._hints_by_latch_id:
            self.builder.block.terminator.set_metadata("llvm.loop", self._hints_by_latch_id[id(block)])

    def lower_inst(self, statement: Any) -> None:
        if (body := self._body_by_branch_id.get(id(statement))) is not None:
            name = statement.cond.name
            condition = self.context.cast(self.builder, self.loadvar(name), self.typeof(name), types.boolean)
            if body.label == statement.falsebr:
                condition = self.builder.not_(condition)
            self._predicate_by_block_id[id(self.blocks[body.label])] = condition, body.merged_names
            self.builder.branch(self.blkmap[body.label])
        elif not self._is_omitted(statement):
            super().lower_inst(statement)

    def _is_omitted(self, statement: Any) -> bool:
        if isinstance(statement, ir.Del):  # It would zero the old value of a merged variable.
            return statement.value in self._merged_names or statement.value in self._receiver_by_method
        return isinstance(statement, ir.Assign) and statement.target.name in self._receiver_by_method

    def storevar(self, value: Any, name: str, argidx: int | None = None) -> None:
        if name in self._merged_names:
            value = emit_select(self.builder, self._condition, value, self.loadvar(name))
        super().storevar(value, name, argidx)

    def _lower_call_normal(self, function_type: Any, call: Any, signature: Any) -> Any:
        keyword_types = {name: self.typeof(variable.name) for name, variable in call.kws}
        positional_types = [self.typeof(variable.name) for variable in call.args]
        positional_types += self.typeof(call.vararg.name) if call.vararg else ()
        if resolve_sort(self.context.typing_context, function_type, positional_types, keyword_types):
            receivers = [self.loadvar(call.func.name)] if signature.recvr else []
            values = self.fold_call_args(function_type, signature, call.args, call.vararg, call.kws)
            return emit_sort(self._unchecked_context, self.builder, signature, [*receivers, *values])
        list_method = find_list_method(self.context, function_type)
        if list_method is None and self._condition is None:
            return super()._lower_call_normal(function_type, call, signature)
        receiver = self.loadvar(self._receiver_by_method.get(call.func.name, call.func.name))
        values = self.fold_call_args(function_type, signature, call.args, call.vararg, call.kws)
        if list_method is None:
            emit_direct_fill(self.context, self.builder, function_type.this, receiver, values, self._condition)
        else:
            list_method(self.context, self.builder, signature.as_function(), [receiver, *values])
        return self.context.get_dummy_value()


@register_pass(mutates_CFG=True, analysis_only=False)
class _LoweringPass(typed_passes.NativeLowering):
    _name = "livehist_lowering"
    lowering_class = _EventLoopLower


@register_pass(mutates_CFG=True, analysis_only=False)
class _NestedFunctionPass(untyped_passes.MakeFunctionToJitFunction):
    """Compiles the nested functions that numba does not inline, such as a sort key, like the enclosing function."""

    _name = "livehist_nested_functions"

    def run_pass(self, state: Any) -> Any:
        assignments = [item for block in state.func_ir.blocks.values() for item in block.find_insts(ir.Assign)]
        definitions = [item for item in assignments if getattr(item.value, "op", None) == "make_function"]
        is_mutated = super().run_pass(state)
        for definition in definitions:
            if isinstance(definition.value, ir.Global):
                definition.value.value = create_checked_dispatcher(definition.value.value.py_func)
        return is_mutated


class _EventLoopCompiler(compiler.CompilerBase):
    def define_pipelines(self) -> list[Any]:
        self.state.typingctx = _EventLoopTypingContext(self.state.typingctx)
        self.state.targetctx.get_ufunc_info = get_checked_ufunc_loops  # The context is this compilation's own copy.
        replacements = {replacement.__base__: replacement for replacement in (_LoweringPass, _NestedFunctionPass)}
        pipeline = compiler.DefaultPassBuilder.define_nopython_pipeline(self.state)
        pipeline.passes = [(replacements.get(step, step), name) for step, name in pipeline.passes]
        pipeline.add_pass_after(WeightDictPass, untyped_passes.IRProcessing)
        pipeline.add_pass_after(UnboundVariablePass, untyped_passes.LiteralUnroll)
        pipeline.finalize()
        return [pipeline]


def create_checked_dispatcher(function: Any, **options: Any) -> Any:
    # The numpy error model makes a float division by zero give inf or NaN, as it does in awkward code.
    return numba.njit(function, boundscheck=True, error_model="numpy", pipeline_class=_EventLoopCompiler, **options)
