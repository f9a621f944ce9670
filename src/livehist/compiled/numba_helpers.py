"""numba's own pipeline, in which an unsigned subtraction raises instead of wrapping around.

Hashes rely on the wraparound of the other operations, but a difference of event numbers or timestamps never does.
"""

import operator
from typing import Any

from numba.core import compiler, lowering, typed_passes, types
from numba.core.compiler_machinery import register_pass

from livehist.compiled.emitter import Emitter, Operand


class _HelperLower(lowering.Lower):
    def lower_binop(self, result_type: Any, expression: Any, function: Any) -> Any:
        if function in (operator.sub, operator.isub) and result_type in types.unsigned_domain:
            location = f"in {self.func_ir.func_id.func_name}, line {expression.loc.line}"
            emitter = Emitter(self.context, self.builder, location)
            names = expression.lhs.name, expression.rhs.name
            operands = (Operand(self.loadvar(name), self.typeof(name)) for name in names)
            left, right = (emitter.widen_integer(emitter.unwrap_operand(operand)) for operand in operands)
            message = "a difference of unsigned integers is negative; convert them with np.int64, or use np.subtract"
            emitter.raise_if(self.builder.icmp_signed("<", left, right), OverflowError, message)
        return super().lower_binop(result_type, expression, function)


@register_pass(mutates_CFG=True, analysis_only=False)
class _HelperLoweringPass(typed_passes.NativeLowering):
    _name = "livehist_helper_lowering"
    lowering_class = _HelperLower


class HelperCompiler(compiler.Compiler):
    def define_pipelines(self) -> list[Any]:
        pipelines: list[Any] = super().define_pipelines()
        for pipeline in pipelines:
            pipeline.passes = [
                (_HelperLoweringPass if step is typed_passes.NativeLowering else step, name)
                for step, name in pipeline.passes
            ]
            pipeline.finalize()
        return pipelines
