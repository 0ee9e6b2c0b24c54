# Naming the function around a line

A crash's symptom names the function and the loop that it is in. Our own reader went by indentation, so a string that looked like code, or code that was not formatted, gave a wrong name.

| Option | Outcome |
|---|---|
| `syn::parse_file` and a visitor | Not built. It sees nothing inside a macro's arguments. It also recurses, and a farm's worker reads a build's sources outside the sandbox, so one deeply nested file would end the worker. |
| The same, on a thread whose stack grows with the file | Not built. A name would then depend on whether the machine grants that memory. |
| **`syn`'s tokens, and `syn` for the header of an `impl`** | Chosen. The lexer does not recurse, and only the brackets around the line are entered. 100,000 nested blocks take 0.1 s. |

A file must now have balanced brackets, as every file that compiled does. Two tests that passed fragments were given their closing brace.
