"""numba's compiler pipeline, with a lowering that avoids mispredicted branches. It does not change any result.

An event's lists have a few items and its cuts are random, so those branches take most of the time of a loop.
journal/compiled-analyses.md has the gain of each measure.
"""

from collections.abc import Container
from typing import Any

from llvmlite import ir as llvm_ir
from numba.core import cgutils, compiler, ir, lowering, typed_passes, types
from numba.core.analysis import compute_cfg_from_blocks
from numba.core.compiler_machinery import register_pass

from livehist.compiled.array_types import ListIteratorType
from livehist.compiled.direct_fill import emit_direct_fill, emit_select
from livehist.compiled.if_conversion import find_conditional_bodies
from livehist.compiled.list_methods import find_borrowed_receivers, find_list_method

# One masked iteration then covers most lists. A `vectorize.width` would also permit LLVM to reorder float additions.
_SHORT_LOOP_HINTS = (
    ("llvm.loop.unroll.disable",),
    ("llvm.loop.vectorize.predicate.enable", cgutils.true_bit),
    ("llvm.loop.interleave.count", cgutils.int32_t(2)),
)


class _EventLoopLower(lowering.Lower):
    # These are set while a `ConditionalBody` is lowered.
    _condition: Any = None
    _merged_names: Container[str] = ()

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
        list_method = find_list_method(self.context, function_type)
        if list_method is None and self._condition is None:
            return super()._lower_call_normal(function_type, call, signature)
        receiver = self.loadvar(self._receiver_by_method.get(call.func.name, call.func.name))
        values = self.fold_call_args(function_type, signature, call.args, call.vararg, call.kws)
        if list_method is None:
            emit_direct_fill(self.builder, function_type.this, receiver, values, self._condition)
        else:
            list_method(self.context, self.builder, signature.as_function(), [receiver, *values])
        return self.context.get_dummy_value()


@register_pass(mutates_CFG=True, analysis_only=False)
class _LoweringPass(typed_passes.NativeLowering):
    _name = "livehist_lowering"
    lowering_class = _EventLoopLower


class EventLoopCompiler(compiler.CompilerBase):
    def define_pipelines(self) -> list[Any]:
        pipeline = compiler.DefaultPassBuilder.define_nopython_pipeline(self.state)
        pipeline.passes = [
            (_LoweringPass if step is typed_passes.NativeLowering else step, name) for step, name in pipeline.passes
        ]
        pipeline.finalize()
        return [pipeline]
