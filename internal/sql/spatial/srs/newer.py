#!/usr/bin/env python3
"""Prints newer.tsv from PROJ's copy of the EPSG dataset (v10.076).

Usage: newer.py /usr/share/proj/proj.db SRID...
"""
import math
import re
import sqlite3
import sys

database = sqlite3.connect(sys.argv[1])
database.row_factory = sqlite3.Row
SEXAGESIMAL = 9110  # a unit in which 12.3045 is 12° 30' 45"


def find(table, code):
    return database.execute(f"SELECT * FROM {table} WHERE auth_name = 'EPSG' AND code = ?", (code,)).fetchone()


def without_remark(name):
    return re.sub(r" \(\d+ deprecated\)", "", name)


def element(keyword, name, *parts, code):
    name = without_remark(name)
    written = (part if isinstance(part, str) else repr(part).removesuffix(".0") for part in parts)
    return keyword + "[" + ",".join([f'"{name}"', *written, f'AUTHORITY["EPSG","{code}"]']) + "]"


def in_degrees_or_metres(value, unit_code):
    if unit_code == SEXAGESIMAL:
        degrees, digits = f"{abs(value):.9f}".split(".")
        return math.copysign(int(degrees) + int(digits[:2]) / 60 + float(f"{digits[2:4]}.{digits[4:]}") / 3600, value)
    unit = find("unit_of_measure", unit_code)
    return round(value * unit["conv_factor"] / (math.pi / 180 if unit["type"] == "angle" else 1), 12)


def unit_and_axes(system):
    axes = database.execute(
        "SELECT * FROM axis WHERE coordinate_system_auth_name = 'EPSG' AND coordinate_system_code = ? "
        "ORDER BY coordinate_system_order", (system["coordinate_system_code"],)).fetchall()
    unit = find("unit_of_measure", axes[0]["uom_code"])
    return [element("UNIT", unit["name"].split(" (")[0], unit["conv_factor"], code=unit["code"]),
            *(f'AXIS["{axis["abbrev"]}",{axis["orientation"].split()[0].upper()}]' for axis in axes)]


def geographic(system):
    datum = find("geodetic_datum", system["datum_code"])
    shape, meridian = find("ellipsoid", datum["ellipsoid_code"]), find("prime_meridian", datum["prime_meridian_code"])
    radius = shape["semi_major_axis"]
    inverse_flattening = shape["inv_flattening"] or radius / (radius - shape["semi_minor_axis"])
    spheroid = element("SPHEROID", shape["name"], radius, inverse_flattening, code=shape["code"])
    return element(
        "GEOGCS", system["name"], element("DATUM", datum["name"], spheroid, code=datum["code"]),
        element("PRIMEM", meridian["name"], meridian["longitude"], code=meridian["code"]),
        *unit_and_axes(system), code=system["code"])


def projected(system):
    conversion, (unit, *axes) = find("conversion", system["conversion_code"]), unit_and_axes(system)
    metres = float(unit.split(",")[1])
    parameters = []
    for prefix in (f"param{i}_" for i in range(1, 8) if conversion[f"param{i}_code"]):
        unit_code = conversion[prefix + "uom_code"]
        value = in_degrees_or_metres(conversion[prefix + "value"], unit_code)
        if find("unit_of_measure", unit_code)["type"] == "length":
            value = round(value / metres, 6)
        parameters.append(element("PARAMETER", conversion[prefix + "name"], value, code=conversion[prefix + "code"]))
    return element(
        "PROJCS", system["name"], geographic(find("geodetic_crs", system["geodetic_crs_code"])),
        element("PROJECTION", conversion["method_name"], code=conversion["method_code"]),
        *parameters, unit, *axes, code=system["code"])


for srid in sys.argv[2:]:
    system = find("projected_crs", srid)
    definition = projected(system) if system else geographic(system := find("geodetic_crs", srid))
    print(srid, without_remark(system["name"]), definition, sep="\t")
