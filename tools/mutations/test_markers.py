"""Tests the marker language."""

import unittest

from mutation_runner.java_tokens import list_token_texts
from mutation_runner.markers import MarkerError, apply_edits, list_markers, resolve_marker


def mutate_source(source: str) -> str:
    return apply_edits(source, [resolve_marker(source, marker) for marker in list_markers(source)])


class MarkerTest(unittest.TestCase):
    def assert_mutant(self, instruction: str, code: str, expected: str) -> None:
        source = f"first();\n  // mutation name: {instruction}\n{code}"
        mutant = mutate_source(source)
        self.assertEqual(list_token_texts(mutant), list_token_texts(f"first(); {expected}"))
        self.assertEqual(mutant.count("\n"), source.count("\n"))

    def test_deletes_exactly_one_statement(self) -> None:
        for statement in [
            "log(\";}\", ';', '\\''); // ;\n",
            'log("""\n  ");\n  """);',
            "run(() -> {\n a();\n });",
            "if (a) { b(); } else if (c) { d(); } else { e(); }",
            "try (var a = b()) { c(); } catch (E e) { d(); } finally { e(); }",
            "for (int i = 0; i < 1; i++) { a(); }",
            "do { a(); } while (b);",
            "int a = switch (b) { default -> 1; };",
        ]:
            with self.subTest(statement):
                self.assert_mutant("delete statement", f"{statement} last();", "last();")

    def test_replaces_condition(self) -> None:
        self.assert_mutant(
            "replace condition with `false`", "if (a(b) && c) { d(); }", "if (false) { d(); }"
        )

    def test_matches_whole_tokens_in_next_statement_only(self) -> None:
        self.assert_mutant("replace `a` with `0`", 'b(a, aa, "a"); c(a);', 'b(0, aa, "a"); c(a);')
        self.assert_mutant("delete `!`", "return !a && b != c;", "return a && b != c;")

    def test_inserts_at_end_of_block(self) -> None:
        self.assert_mutant("insert `a();`", "}", "a(); }")

    def test_ignores_line_breaks_in_marker_and_code(self) -> None:
        self.assert_mutant(
            "replace `a(b,\n  // c).d()` with\n  // `e`",
            "// Other `text`.\nreturn a(b, c)\n  .d();",
            "return e;",
        )

    def test_applies_adjacent_markers_to_one_statement(self) -> None:
        self.assert_mutant(
            "delete `a &&`", "// mutation name: delete `&& c`\nreturn a && b && c;", "return b;"
        )

    def test_rejects_invalid_marker(self) -> None:
        for instruction, code, message in [
            ("remove statement", "a();", "expected delete TARGET"),
            ("delete `b`", "a(); b();", "occurs 0 times"),
            ("delete `b`", "a(b, b);", "occurs 2 times"),
            ("replace condition with `true`", "return a;", "expected if or while"),
            ("delete statement", "} a();", "no statement follows"),
            ("delete statement", "// mutation name: delete `b`\na(b);", "edit the same code"),
        ]:
            with self.subTest(message), self.assertRaisesRegex(MarkerError, message):
                mutate_source(f"// mutation name: {instruction}\n{code}")
