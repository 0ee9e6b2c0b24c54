# Runs the tests for every change, judges each pull request against its base, and hunts with
# fresh seeds every night.
name: simulation

on:
  push:
  pull_request:
  schedule:
    - cron: "17 2 * * *"

jobs:
  simulate:
    runs-on: ubuntu-latest # builds need x86-64 Linux
    defaults:
      run:
        working-directory: "{package}"
    steps:
      - uses: actions/checkout@v4
        with:
          submodules: true
          fetch-depth: 0 # the base of a pull request is built too
      # {first steps}
      # Each hunt starts from what the earlier ones learnt.
      - uses: actions/cache@v4
        if: github.event_name != 'push'
        with:
          path: ~/reprise-corpus
          key: reprise-corpus-${{ github.run_id }}
          restore-keys: reprise-corpus-
      # What is checked out is a merge, whose first parent is the branch that it would go into.
      - name: Hunt for bugs that the pull request brings
        if: github.event_name == 'pull_request'
        run: reprise hunt --base HEAD^1 --seconds 300 --corpus ~/reprise-corpus --markdown "$GITHUB_STEP_SUMMARY"
      - name: Hunt
        if: github.event_name == 'schedule'
        run: reprise hunt --seconds 1200 --corpus ~/reprise-corpus --markdown "$GITHUB_STEP_SUMMARY"
      # Unpack this as .reprise, and a finding replays there on the very same build.
      - uses: actions/upload-artifact@v4
        if: failure()
        with:
          name: reprise-state
          path: "**/.reprise"
          include-hidden-files: true
