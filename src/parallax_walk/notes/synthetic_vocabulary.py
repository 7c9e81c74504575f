"""The phrases from which synthetic notes are built. They describe no real patient."""

from typing import NamedTuple


class Specialty(NamedTuple):
    name: str
    symptoms: tuple[str, ...]
    tests: tuple[str, ...]
    diagnoses: tuple[str, ...]
    drugs: tuple[str, ...]


SPECIALTIES = (
    Specialty(
        "cardiology",
        ("chest pain", "palpitations", "ankle swelling", "dyspnea on exertion"),
        ("echocardiogram", "troponin", "stress test"),
        ("atrial fibrillation", "heart failure", "stable angina"),
        ("metoprolol", "furosemide", "apixaban"),
    ),
    Specialty(
        "pulmonology",
        ("productive cough", "wheezing", "shortness of breath", "hemoptysis"),
        ("spirometry", "chest radiograph", "sputum culture"),
        ("asthma", "chronic bronchitis", "pneumonia"),
        ("albuterol", "budesonide", "azithromycin"),
    ),
    Specialty(
        "neurology",
        ("throbbing headache", "limb numbness", "resting tremor", "vertigo"),
        ("brain MRI", "electroencephalogram", "lumbar puncture"),
        ("migraine", "focal epilepsy", "multiple sclerosis"),
        ("levetiracetam", "sumatriptan", "gabapentin"),
    ),
    Specialty(
        "gastroenterology",
        ("abdominal cramps", "heartburn", "watery diarrhea", "jaundice"),
        ("colonoscopy", "liver panel", "upper endoscopy"),
        ("ulcerative colitis", "peptic ulcer", "cirrhosis"),
        ("omeprazole", "mesalamine", "lactulose"),
    ),
    Specialty(
        "endocrinology",
        ("excessive thirst", "weight gain", "cold intolerance", "polyuria"),
        ("hemoglobin A1c", "thyroid panel", "morning cortisol"),
        ("type 2 diabetes", "hypothyroidism", "adrenal insufficiency"),
        ("metformin", "levothyroxine", "hydrocortisone"),
    ),
    Specialty(
        "oncology",
        ("night sweats", "a palpable mass", "weight loss", "enlarged nodes"),
        ("core biopsy", "PET scan", "tumor marker assay"),
        ("lymphoma", "breast carcinoma", "metastatic melanoma"),
        ("rituximab", "paclitaxel", "pembrolizumab"),
    ),
    Specialty(
        "orthopedics",
        ("knee stiffness", "low back pain", "a swollen wrist", "limited motion"),
        ("joint radiograph", "bone density scan", "arthroscopy"),
        ("osteoarthritis", "meniscal tear", "radius fracture"),
        ("naproxen", "celecoxib", "alendronate"),
    ),
    Specialty(
        "psychiatry",
        ("low mood", "insomnia", "panic attacks", "racing thoughts"),
        ("PHQ-9 score", "mental status exam", "cognitive screen"),
        ("major depression", "generalized anxiety", "bipolar disorder"),
        ("sertraline", "quetiapine", "lithium"),
    ),
    Specialty(
        "dermatology",
        ("an itchy rash", "scaly plaques", "facial pustules", "hives"),
        ("skin scraping", "dermoscopy", "patch test"),
        ("psoriasis", "atopic eczema", "acne vulgaris"),
        ("clobetasol", "isotretinoin", "doxycycline"),
    ),
    Specialty(
        "nephrology",
        ("flank pain", "foamy urine", "hematuria", "oliguria"),
        ("serum creatinine", "urinalysis", "renal ultrasound"),
        ("chronic kidney disease", "nephrotic syndrome", "kidney stones"),
        ("losartan", "sevelamer", "tamsulosin"),
    ),
    Specialty(
        "pediatrics",
        ("fever", "ear tugging", "poor feeding", "a barking cough"),
        ("otoscopy", "throat swab", "growth chart"),
        ("otitis media", "croup", "strep pharyngitis"),
        ("amoxicillin", "ibuprofen", "dexamethasone"),
    ),
    Specialty(
        "obstetrics",
        ("morning nausea", "pelvic pressure", "contractions", "spotting"),
        ("fetal ultrasound", "glucose challenge", "nonstress test"),
        ("preeclampsia", "hyperemesis", "preterm labor"),
        ("labetalol", "ondansetron", "nifedipine"),
    ),
)

# One template per documentation style. Each describes one problem of the patient.
STYLE_TEMPLATES = (
    "A {age}-year-old {sex} presents to {specialty} with {symptom} for {day_count} days. "
    "The {test} was {result}. Findings are consistent with {diagnosis}. "
    "We will start {drug} {dose} mg {frequency}.",
    "S: {age} y {sex}, {symptom} for {day_count} days.\nO: {test} {result}.\n"
    "A: {diagnosis}.\nP: {drug} {dose} mg {frequency}, follow up in {specialty}.",
    "{age}yo {sex} c/o {symptom} x{day_count}d. {test} {result}. Dx {diagnosis}. "
    "Rx {drug} {dose} mg {frequency}. f/u {specialty}.",
    "Service: {specialty}\nPatient: {sex}, age {age}\nComplaint: {symptom}, {day_count} days\n"
    "Workup: {test} {result}\nDiagnosis: {diagnosis}\nMedication: {drug} {dose} mg {frequency}",
)

SEXES = ("woman", "man")
RESULTS = ("abnormal", "borderline", "unchanged", "within normal limits")
DOSES_MG = (5, 10, 20, 50)
FREQUENCIES = ("daily", "twice daily", "as needed")
