# float32 functions under the numeric profile

The profile limits numpy to AVX2. numpy vectorizes `sinh`, `cosh`, `arcsinh`, `arctan` and `arctan2` only for AVX-512, and
otherwise calls the C library once per value. Four-vector arithmetic depends on these functions.

## Options

- **An opt-in AVX-512 profile.** Not built: it does nothing for the default, and divides the workers.
- **New polynomials in float64.** Not built: results would change, so stopped queries would need their old numerics, and
  stock numpy would no longer be a reference on any processor.
- **The C library's arithmetic without its branches.** Chosen. IEEE operations in the same order give the same bits at any
  vector width, so no result and no stored format changes. The loops replace numpy's own through
  `PyUFunc_ReplaceLoopBySignature`, so awkward, vector and plain numpy code all use them.

Nanoseconds per value, uniform in (-2.5, 2.5); best of five calls on a shared AMD EPYC with AVX-512, and glibc 2.36:

| Function | numpy with the profile | These loops | numpy with AVX-512 |
| --- | --- | --- | --- |
| `sinh` | 17.3 | 1.0 | 0.6 |
| `cosh` | 10.7 | 4.6 | 0.3 |
| `arcsinh` | 21.8 | 5.4 | 0.7 |
| `arctan` | 14.4 | 1.0 | 0.3 |
| `arctan2` | 25.9 | 1.7 | 0.8 |

`cosh` and `arcsinh` still call `expf` and `logf` per value. The four unary loops equal numpy's for all 2^32 inputs. Another
C library may use other algorithms, so a template compares each loop with numpy's on a sample, and keeps it only if they agree.

## What failed

The first `arctan2` took 1.0 ns, but reported an underflow for extreme ratios, whose results it then discarded. The tests
found it because they compare floating-point errors too. The ratio is now limited first.
