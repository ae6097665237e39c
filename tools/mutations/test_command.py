"""Runs the command on a small project. Needs JAVA_HOME, and the class path that bin/test writes."""

import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
MAIN_DIRECTORY = "raft/src/main/java"
TEST_DIRECTORY = "raft/src/test/java"


def create_test_class(class_name: str, body: str, *mutation_names: str) -> str:
    annotations = "\n".join(
        f'@DetectsMutation(name = "{name}", rule = "A " + "rule.")' for name in mutation_names
    )
    return f"""
        import io.cedarleaf.tx.testing.DetectsMutation;
        class {class_name} {{
          @org.junit.jupiter.api.Test {annotations}
          void checksRule() throws Exception {{ {body} }}
        }}"""


def create_marked_class(class_name: str, mutation_name: str) -> str:
    return f"class {class_name} {{\n// mutation {mutation_name}: delete statement\nint value; }}\n"


class CommandTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def write_file(self, relative_path: str, text: str) -> None:
        path = self.directory / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)

    def write_mutation(self, name: str, test_body: str = "", module: str = "raft") -> None:
        self.write_file(f"{module}/src/main/java/{name}.java", create_marked_class(name, name))
        self.write_file(
            f"{module}/src/test/java/{name}Test.java",
            create_test_class(f"{name}Test", test_body, name),
        )

    def compile_project(self) -> None:
        classpath = (ROOT / "raft/target/test-classpath").read_text()
        self.write_file("raft/target/test-classpath", classpath)
        command = [
            f"{os.environ['JAVA_HOME']}/bin/javac",
            "-cp",
            classpath,
            "-d",
            "raft/target/classes",
        ]
        subprocess.run([*command, *self.directory.rglob("*.java")], cwd=self.directory, check=True)

    def commit_files(self) -> None:
        identity = ["-c", "user.name=test", "-c", "user.email=test@example.com"]
        for arguments in ["init", "-q"], ["add", "."], [*identity, "commit", "-qm", "Change"]:
            subprocess.run(["git", *arguments], cwd=self.directory, check=True)

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [sys.executable, "-B", "-m", "mutation_runner", "--no-build", *arguments],
            cwd=self.directory,
            env=os.environ | {"PYTHONPATH": f"{ROOT}/tools/mutations:{ROOT}/tools/tests"},
            capture_output=True,
            text=True,
        )

    def test_counts_only_assertions_and_invariants_as_detection(self) -> None:
        expected_outcomes = {
            "assertion": "detected by an assertion",
            "constant": "detected by an assertion",
            "invariant": "detected by an invariant",
            "equivalent": "survived",
            "null": "threw NullPointerException",
            "exit": "exited during the test",
            "syntax": "does not compile: javac exited with status 1",
        }
        self.write_file(
            f"{MAIN_DIRECTORY}/Limits.java",
            """class Limits {
              // mutation constant: replace `1` with `2`
              static final int MAX = 1;
            }""",
        )
        self.write_file(
            f"{MAIN_DIRECTORY}/Rule.java",
            """class Rule {
              static Integer getLimit() {
                // mutation assertion: replace `Limits.MAX` with `0`
                // mutation invariant: replace statement with `throw new IllegalStateException();`
                // mutation equivalent: replace `Limits.MAX` with `1`
                // mutation null: replace `Limits.MAX` with `null`
                // mutation exit: insert `System.exit(0);`
                // mutation syntax: delete statement
                return Limits.MAX;
              }
            }""",
        )
        self.write_file(
            f"{TEST_DIRECTORY}/RuleTest.java",
            create_test_class("RuleTest", "assert Rule.getLimit() == 1;", *expected_outcomes),
        )
        self.write_mutation("Failing", "assert false;")
        expected_outcomes["Failing"] = "without the mutation: failed an assertion"
        self.compile_project()

        process = self.run_command()

        rows = [line.strip("| ").split(" | ") for line in process.stdout.splitlines()[2:]]
        self.assertEqual({row[0]: row[3] for row in rows}, expected_outcomes)
        self.assertEqual({row[1] for row in rows}, {"A rule."})
        self.assertIn("3 detected, 5 failed, 0 skipped", process.stderr)
        self.assertEqual(process.returncode, 1)
        self.assertEqual(self.run_command("assertion").returncode, 0)

    def test_reports_unfinished_mutant_as_skipped(self) -> None:
        self.write_mutation("Blocked", "Thread.currentThread().join();")
        self.compile_project()
        process = self.run_command("--time-limit", "1")
        self.assertIn("0 detected, 0 failed, 1 skipped", process.stderr)
        self.assertEqual(process.returncode, 0)

    def test_check_reports_unpaired_names(self) -> None:
        self.write_mutation("Paired")
        self.assertEqual(self.run_command("--check").returncode, 0)
        self.write_file(f"{MAIN_DIRECTORY}/Rule.java", create_marked_class("Rule", "untested"))
        self.write_file(
            f"{TEST_DIRECTORY}/RuleTest.java",
            create_test_class("RuleTest", "", "unmarked", "Paired"),
        )
        process = self.run_command("--check")
        self.assertIn("Rule.java:2: untested: no test has", process.stderr)
        self.assertIn("RuleTest.java: unmarked: no main source has", process.stderr)
        self.assertIn("Paired: PairedTest#checksRule also has the name", process.stderr)
        self.assertEqual(process.returncode, 1)

    def test_selects_deterministic_mutants_of_newest_changes(self) -> None:
        for name in "A", "B", "C":
            self.write_mutation(name)
            self.commit_files()
        self.write_mutation("RealTime", module="server")
        self.write_mutation("B", "assert true;")
        output = self.run_command("--deterministic", "--recent", "2", "--diff").stdout
        paths = [Path(line) for line in output.splitlines() if line.startswith("+++")]
        self.assertEqual([path.stem for path in paths], ["B", "C"])
