# Runs the tests for every change, judges each pull request against its base, and hunts with
# fresh seeds every night.
#
# To do the hunting on a farm, set the variable REPRISE_FARM to its address, and the secret
# REPRISE_TOKEN to a token of the role `ci`. Then run `reprise hunt --follow --farm URL` once on main.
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
    env:
      # A fork's pull request gets no secret, and is judged on the runner.
      FARM: ${{ secrets.REPRISE_TOKEN && vars.REPRISE_FARM }}
    steps:
      - uses: actions/checkout@v4
        with:
          submodules: true
          fetch-depth: 0 # the base of a pull request is built too
      # {first steps}
      # Each hunt starts from what the earlier ones learnt.
      - uses: actions/cache@v4
        if: github.event_name != 'push' && !env.FARM
        with:
          path: ~/reprise-corpus
          key: reprise-corpus-${{ github.run_id }}
          restore-keys: reprise-corpus-
      # What is checked out is a merge, whose first parent is the branch that it would go into.
      - name: Hunt for bugs that the pull request brings
        if: github.event_name == 'pull_request' && !env.FARM
        run: reprise hunt --base HEAD^1 --seconds 300 --corpus ~/reprise-corpus --markdown "$GITHUB_STEP_SUMMARY"
      - name: Hunt
        if: github.event_name == 'schedule' && !env.FARM
        run: reprise hunt --seconds 1200 --corpus ~/reprise-corpus --markdown "$GITHUB_STEP_SUMMARY"
      - name: Have the farm judge the pull request
        if: github.event_name == 'pull_request' && env.FARM
        env:
          REPRISE_TOKEN: ${{ secrets.REPRISE_TOKEN }}
          REPRISE_AUTHOR: ${{ github.event.pull_request.user.login }}
        run: reprise hunt --base HEAD^1 --budget 600 --farm "$FARM" --markdown "$GITHUB_STEP_SUMMARY"
      # Its standing hunt moves on to this build, which is also the base of later pull requests.
      - name: Give the farm the new commit
        if: github.event_name == 'push' && github.ref_name == github.event.repository.default_branch && env.FARM
        env:
          REPRISE_TOKEN: ${{ secrets.REPRISE_TOKEN }}
        run: reprise hunt --detach --budget 60 --farm "$FARM"
      # Unpack this as .reprise, and a finding replays there on the very same build.
      - uses: actions/upload-artifact@v4
        if: failure()
        with:
          name: reprise-state
          path: "**/.reprise"
          include-hidden-files: true
