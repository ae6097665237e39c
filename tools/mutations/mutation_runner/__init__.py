"""Generates mutants from marker comments, and checks that their tests detect them."""
